# Five nodes in containers on one Linux machine. It is for trying things out: they survive nothing.
# docs/installing.md has the commands.
name: prearm

x-node: &node
  image: localhost/prearm:${PREARM_VERSION:?set it, or use the compose.yaml of a release}
  pull_policy: never
  command: [node, --identity, /node/identity.json, --data, /node/data, --json]
  user: ${PREARM_USER:?set it to the owner of the cluster folder, as in 1000:1000}
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  security_opt: [no-new-privileges]

# Each node sees only its own folder.
services:
  a: { <<: *node, volumes: [./cluster/a:/node], networks: { nodes: { ipv4_address: 172.28.83.11 } } }
  b: { <<: *node, volumes: [./cluster/b:/node], networks: { nodes: { ipv4_address: 172.28.83.12 } } }
  c: { <<: *node, volumes: [./cluster/c:/node], networks: { nodes: { ipv4_address: 172.28.83.13 } } }
  d: { <<: *node, volumes: [./cluster/d:/node], networks: { nodes: { ipv4_address: 172.28.83.14 } } }
  e: { <<: *node, volumes: [./cluster/e:/node], networks: { nodes: { ipv4_address: 172.28.83.15 } } }

networks:
  nodes:
    ipam: { config: [{ subnet: 172.28.83.0/24 }] }
