{{/* The labels that select the pods of one release. */}}
{{- define "baton.labels" -}}
app.kubernetes.io/name: baton
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "baton.coordinators" -}}
{{- $addresses := list }}
{{- range until (int .Values.coordinator.replicas) }}
{{- $addresses = append $addresses (printf "%s-coordinator-%d.%s-nodes.%s.svc:7700" $.Release.Name . $.Release.Name $.Release.Namespace) }}
{{- end }}
{{- join "," $addresses }}
{{- end }}

{{/* The nodes of one role in one zone, or in any. It takes a dictionary of root, role and zone. */}}
{{- define "baton.nodes" -}}
{{- $values := .root.Values }}
{{- $release := .root.Release }}
{{- $size := index $values .role }}
{{- $name := list $release.Name .role .zone | compact | join "-" }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $release.Name }}-nodes
  replicas: {{ $size.replicas }}
  podManagementPolicy: Parallel
  {{- if .zone }}
  # Kubernetes would restart a node in every zone at once, and so both copies of some segments. See docs/guides/deploying.md.
  updateStrategy: {type: OnDelete}
  {{- end }}
  selector:
    matchLabels:
      {{- include "baton.labels" .root | nindent 6 }}
      baton/set: {{ $name }}
  template:
    metadata:
      labels:
        {{- include "baton.labels" .root | nindent 8 }}
        app.kubernetes.io/component: {{ .role }}
        baton/set: {{ $name }}
    spec:
      # Kubernetes' own variables for a service named baton would be read as settings.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      imagePullSecrets: {{ toJson $values.imagePullSecrets }}
      {{- with $values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      {{- with .zone }}
      nodeSelector: {topology.kubernetes.io/zone: {{ quote . }}}
      {{- end }}
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {baton/set: {{ $name }}}}
        {{- end }}
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: baton
          image: {{ required "set image" $values.image }}
          args: [node, {{ .role }}]
          env:
            - {name: BATON_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            {{- if .zone }}
            - {name: BATON_ZONE, value: {{ quote .zone }}}
            {{- else }}
            - {name: BATON_ZONE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            {{- end }}
            - {name: BATON_ADVERTISE, value: "$(BATON_NAME).{{ $release.Name }}-nodes.{{ $release.Namespace }}.svc:7700"}
            - {name: BATON_LISTEN, value: "0.0.0.0:7700"}
            - {name: BATON_HTTP, value: "0.0.0.0:8888"}
            - {name: BATON_DIR, value: /var/lib/baton}
            - {name: BATON_THREADS, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
            - {name: BATON_TLS, value: /etc/baton/tls}
            - {name: BATON_COORDINATORS, value: {{ include "baton.coordinators" .root | quote }}}
            - {name: BATON_DEEP_STORAGE, value: {{ required "set deepStorage" $values.deepStorage | quote }}}
            {{- with $values.etcd }}
            - {name: BATON_ETCD, value: {{ join "," . | quote }}}
            {{- end }}
            {{- if eq .role "broker" }}
            - {name: BATON_PG_PORT, value: "5432"}
            # The Service needs a moment to stop sending clients to a broker that is being restarted.
            - {name: BATON_STOP_DELAY, value: 10s}
            - {name: BATON_ADMIN_TOKEN_FILE, value: /etc/baton/tls/admin.token}
            {{- end }}
            {{- range $setting, $value := $values.settings }}
            - {name: BATON_{{ $setting | replace "-" "_" | upper }}, value: {{ toJson $value | trimAll "\"" | quote }}}
            {{- end }}
          {{- with $values.envSecret }}
          envFrom: [{secretRef: {name: {{ . }}}}]
          {{- end }}
          ports:
            - {name: nodes, containerPort: 7700}
            - {name: https, containerPort: 8888}
          readinessProbe: {httpGet: {path: /ready, port: https, scheme: HTTPS}, periodSeconds: 2}
          resources:
            requests: {cpu: {{ quote $size.cpu }}, memory: {{ quote $size.memory }}}
            limits: {memory: {{ quote $size.memory }}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/baton}
            - {name: tls, mountPath: /etc/baton/tls, readOnly: true}
      volumes:
        - name: tls
          secret:
            secretName: {{ required "set tlsSecret" $values.tlsSecret }}
            items:
              {{- range list "ca.pem" "node.pem" "node.key" (eq .role "broker" | ternary "admin.token" "") | compact }}
              - {key: {{ . }}, path: {{ . }}}
              {{- end }}
        {{- if not $size.disk }}
        - {name: data, emptyDir: {}}
        {{- end }}
  {{- if $size.disk }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $size.disk }}}}
        {{- with $size.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
  {{- end }}
{{- end }}
