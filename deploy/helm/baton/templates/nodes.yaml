{{- range $role := list "coordinator" "ingester" "server" "broker" }}
{{- $holdsCopies := has $role (list "ingester" "server") }}
{{- range $zone := $holdsCopies | ternary $.Values.zones list | default (list "") }}
---
{{ include "baton.nodes" (dict "root" $ "role" $role "zone" $zone) }}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "baton.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $role }}
{{- end }}
