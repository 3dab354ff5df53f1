# S62: `contract set --overwrite` left a thief's share in a block

- **Status.** Mended.
- **Found by** a tester of the operator's tools.
- **Symptom.** A thief added a region's share to a block that the operator had booked. The guide's `prearm contract set contract.yaml --overwrite` succeeded and kept that share, so 164 kW were armed where 195 kW were sold.
- **Cause.** A block that is set again keeps the shares that it does not name, and no request could say otherwise.
- **Fix.** `PUT contract` takes `replace_blocks`, and `--overwrite` sends it. Each block that is given then keeps nothing of the booked one. Other blocks stay, and are listed as before.
- **Test.** `cli.TestAnOperatorsDay` fails without it.
- **Run again.** On five real nodes, the thief's share was gone, and 199 kW were armed of 195 kW sold.
- **Cost.** The API has a new field. With `--overwrite`, a region that a block leaves out has its standing share.
- **What failed.** Nothing.
- **Attacked.** The first case passed again on five real nodes. A hand-written block that names one region and no product, set with `--overwrite`, dropped the booked block's other share and took the standing product.
  That is what the flag's help says, but the command does not list what it dropped.
