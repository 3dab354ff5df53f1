{{- if not .Values.image }}{{ fail "set image to where you pushed prearm's image" }}{{ end }}
{{- if lt (len .Values.nodes) 5 }}{{ fail "give the cluster.yaml that lists your five or more nodes, with --values" }}{{ end }}
{{- range .Values.nodes }}
  {{- if or (kindIs "bool" .name) (kindIs "bool" .zone) }}
    {{- fail (printf "the node at %v: put its name and zone in quotes, since Helm reads n, no, y, yes, on and off as true or false" .mesh) }}
  {{- end }}
  {{- if not (regexMatch "^[a-z0-9]([-a-z0-9]{0,38}[a-z0-9])?$" (toString .name)) }}
    {{- fail (printf "node %v: Kubernetes needs a name of 1 to 40 small letters, digits and dashes" .name) }}
  {{- end }}
  {{- if not .zone }}{{ fail (printf "node %v: give it a zone, as in its machines' label topology.kubernetes.io/zone" .name) }}{{ end }}
  {{- $host := include "host" .mesh }}
  {{- if not (or (include "isIP" $host) (eq $host (printf "prearm-%v" .name))) }}
    {{- fail (printf "node %v: its mesh host must be prearm-%v, or a free address in Kubernetes' range for services" .name .name) }}
  {{- end }}
{{- end }}
