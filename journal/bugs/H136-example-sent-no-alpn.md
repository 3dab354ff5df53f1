# The example device did not say that it was a home in its TLS hello

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** With the nodes down, none of its 22 hellos offered `prearm-home`, so a node would not ration them.
- **Cause.** It named no protocols.
- **Fix.** It offers the two that the protocol asks for.
- **Test.** The example's "the TLS hello says that it is from a home" fails without it.
- **Run again.** With the tester's script, 22 of 22 hellos had the name.
- **Cost.** None.
- **Attacked.** Only by reading. Nothing was found.
