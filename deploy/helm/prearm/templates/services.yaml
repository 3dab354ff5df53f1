{{- range $node := .Values.nodes }}
---
apiVersion: v1
kind: Service
metadata:
  name: prearm-{{ .name }}
  labels: {{- include "labels" . | nindent 4 }}
spec:
  {{- $host := include "host" .mesh }}
  {{- if include "isIP" $host }}
  clusterIP: {{ $host | quote }}
  {{- end }}
  # A node gets ready only by hearing from the others.
  publishNotReadyAddresses: true
  selector: {{- include "labels" . | nindent 4 }}
  ports:
    - {name: mesh, port: {{ include "port" .mesh }}}
    - {name: mesh-udp, port: {{ include "port" .mesh }}, protocol: UDP}

{{- /* The gateway and the API share a service if they share a host. */}}
{{- $gateway := dict "name" "gateway" "protocol" "UDP" "port" (include "port" .gateway | int) }}
{{- $api := dict "name" "api" "protocol" "TCP" "port" (include "port" .api | int) }}
{{- if eq $.Values.public.type "NodePort" }}
  {{- range list $gateway $api }}{{ $_ := set . "nodePort" .port }}{{ end }}
{{- end }}
{{- $services := list (dict "role" "gateway" "host" (include "host" .gateway) "ports" (list $gateway)) (dict "role" "api" "host" (include "host" .api) "ports" (list $api)) }}
{{- if eq (include "host" .gateway) (include "host" .api) }}
  {{- $services = list (dict "role" "public" "host" (include "host" .api) "ports" (list $gateway $api)) }}
{{- end }}
{{- range $services }}
---
apiVersion: v1
kind: Service
metadata:
  name: prearm-{{ $node.name }}-{{ .role }}
  labels: {{- include "labels" $node | nindent 4 }}
  {{- $context := dict "node" $node "host" .host "Template" $.Template }}
  annotations:
    {{- range $key, $value := $.Values.public.annotations }}
    {{ $key }}: {{ tpl (toString $value) $context | quote }}
    {{- end }}
spec:
  type: {{ $.Values.public.type }}
  {{- if and (eq $.Values.public.type "LoadBalancer") (include "isIP" .host) }}
  loadBalancerIP: {{ .host | quote }}
  {{- end }}
  {{- if ne $.Values.public.type "ClusterIP" }}
  # Quotas go by the sender's address, which a second hop would hide.
  externalTrafficPolicy: Local
  {{- end }}
  # A node that is not ready still forwards homes' packets, and tells operators why it waits.
  publishNotReadyAddresses: true
  selector: {{- include "labels" $node | nindent 4 }}
  ports: {{- toYaml .ports | nindent 4 }}
{{- end }}
{{- end }}
