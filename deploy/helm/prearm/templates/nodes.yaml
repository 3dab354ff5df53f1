{{- define "confined" -}}
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: {drop: [ALL]}
{{- end }}

{{- /* Each node is a set of its own, so that it stays in its zone, and its machine is sent no other node's keys. */}}
{{- range .Values.nodes }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: prearm-{{ .name }}
  labels: {{- include "labels" . | nindent 4 }}
spec:
  replicas: 1
  serviceName: prearm-{{ .name }}
  # Sets roll without asking the budget, so all would restart at once. Evicting a pod gives it the new template.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "labels" . | nindent 8 }}
      annotations: {kubectl.kubernetes.io/default-container: node}
    spec:
      nodeSelector:
        topology.kubernetes.io/zone: {{ .zone | quote }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: prearm}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
        # A node is not root, and could otherwise not listen on port 443.
        sysctls:
          - {name: net.ipv4.ip_unprivileged_port_start, value: "0"}
      initContainers:
        # It holds a new node back until it has its identity, so that its first data can be copied in before that.
        - name: install
          image: {{ $.Values.installerImage | quote }}
          command: [sh, -c, "until [ -e /etc/prearm/identity.json ]; do sleep 1; done"]
          securityContext: {{- include "confined" . | nindent 12 }}
          volumeMounts:
            - {name: identity, mountPath: /etc/prearm, readOnly: true}
            - {name: disk, mountPath: /var/lib/prearm}
      containers:
        - name: node
          image: {{ $.Values.image | quote }}
          args: {{ concat (list "node" "--identity" "/etc/prearm/identity.json" "--data" "/var/lib/prearm/data" "--bind" "$(POD_IP)" "--json") $.Values.flags | toJson }}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: RUNTIME_DIRECTORY, value: /run/prearm}
          ports:
            - {name: mesh, containerPort: {{ include "port" .mesh }}}
            - {name: gateway, containerPort: {{ include "port" .gateway }}, protocol: UDP}
            - {name: api, containerPort: {{ include "port" .api }}}
          # A large node may read its disk for minutes before it listens.
          startupProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          # Restarting a node that is only busy, or is waiting for the others, would make things worse.
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 2
          resources: {{- toYaml $.Values.resources | nindent 12 }}
          securityContext: {{- include "confined" . | nindent 12 }}
          volumeMounts:
            - {name: identity, mountPath: /etc/prearm, readOnly: true}
            - {name: disk, mountPath: /var/lib/prearm}
            - {name: memory, mountPath: /run/prearm}
      volumes:
        # It outlasts a crash of the container, and so shows the next one that its disk is not old.
        - name: memory
          emptyDir: {medium: Memory, sizeLimit: 8Mi}
        - name: identity
          secret: {secretName: prearm-{{ .name }}, optional: true, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: disk}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ $.Values.storage.size | quote }}}
{{- end }}
