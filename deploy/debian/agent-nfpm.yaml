# Read by deploy/release, which sets VERSION, ARCH and STAGE.
name: prearm-agent
version: ${VERSION}
arch: ${ARCH}
section: net
maintainer: The prearm authors
description: |-
  one home device of a fast frequency reserve
  It drives a battery, water heater or charger by the plans of a prearm cluster,
  or is the cluster's reference meter.
  Installing it starts nothing.
depends:
  - systemd (>= 247)
contents:
  - { src: "${STAGE}/prearm-agent", dst: /usr/bin/prearm-agent, expand: true, file_info: { mode: 0755 } }
  - { src: deploy/systemd/prearm-agent.service, dst: /usr/lib/systemd/system/prearm-agent.service }
  - { src: deploy/systemd/prearm-meter.service, dst: /usr/lib/systemd/system/prearm-meter.service }
  - { src: deploy/systemd/sysusers.conf, dst: /usr/lib/sysusers.d/prearm-agent.conf }
  - { dst: /etc/prearm, type: dir, file_info: { mode: 0755 } }
  - { src: "${STAGE}/doc", dst: /usr/share/doc/prearm-agent, type: tree, expand: true }
  - { src: "${STAGE}/prearm-agent.NOTICES", dst: /usr/share/doc/prearm-agent/NOTICES, expand: true }
scripts:
  postinstall: deploy/debian/agent-postinst
  preremove: deploy/debian/agent-prerm
