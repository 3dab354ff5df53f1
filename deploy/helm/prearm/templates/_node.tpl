{{/* The host and the port of an address such as "10.0.0.1:7001" or "[::1]:7001". */}}
{{- define "host" }}{{ regexReplaceAll ":[0-9]+$" . "" | trimAll "[]" }}{{ end }}
{{- define "port" }}{{ regexFind "[0-9]+$" . }}{{ end }}

{{/* Not empty if the host is an IP address. */}}
{{- define "isIP" }}{{ if regexMatch "^[0-9.]+$|:" . }}yes{{ end }}{{ end }}

{{- define "labels" -}}
app.kubernetes.io/name: prearm
app.kubernetes.io/component: {{ .name | quote }}
{{- end }}
