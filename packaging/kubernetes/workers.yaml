# One on each node, so that every recorder has one beside it.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: worker
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: tickrec-worker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tickrec-worker}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # A service named tickrec-* would make variables like settings.
      nodeSelector: {kubernetes.io/os: linux, kubernetes.io/arch: amd64}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch # Or each start visits every file.
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: tickrec
          command: [tickrec, worker]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: TICKREC_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: TICKREC_CONFIG, value: /etc/tickrec/server.toml}
            - {name: TICKREC_CACHE, value: /var/cache/tickrec}
            - {name: TICKREC_LISTEN, value: "0.0.0.0:7420"}
            - {name: TICKREC_HTTP, value: "0.0.0.0:7421"}
            - {name: TICKREC_ADVERTISE, value: "$(POD_IP):7420"}
          ports:
            - {name: calls, containerPort: 7420}
            - {name: http, containerPort: 7421}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: http, path: /health}
            periodSeconds: 5
            timeoutSeconds: 5
          # Niceness counts only within a container. The small request makes it give way to rooms.
          resources:
            requests: {cpu: 50m, memory: 4Gi}
            limits: {memory: 4Gi}
          # The sandbox is a seccomp filter of the worker's own, and needs no privilege.
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/tickrec, readOnly: true}
            - {name: cache, mountPath: /var/cache/tickrec}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: settings, secret: {secretName: tickrec-server, defaultMode: 288}} # 0440
        - {name: cache, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
