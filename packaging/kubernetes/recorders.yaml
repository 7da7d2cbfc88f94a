# Gives each recorder a name that outlasts its pod.
apiVersion: v1
kind: Service
metadata:
  name: recorder
spec:
  clusterIP: None
  publishNotReadyAddresses: true # A full recorder is not ready, but its marks must stay in reach.
  selector: {app.kubernetes.io/name: tickrec-recorder}
  ports:
    - {name: calls, port: 7410}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: recorder
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tickrec-recorder}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: recorder
spec:
  serviceName: recorder
  replicas: 5 # With fewer, edits and releases wait during each restart.
  podManagementPolicy: Parallel # None waits for another to start. Updates still go one at a time.
  selector:
    matchLabels: {app.kubernetes.io/name: tickrec-recorder}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tickrec-recorder}
    spec:
      affinity:
        podAntiAffinity: # Recorders on one node count as one copy.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tickrec-recorder}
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
      terminationGracePeriodSeconds: 60 # For its last sync.
      containers:
        - name: recorder
          image: tickrec
          command: [tickrec, recorder]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: TICKREC_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: TICKREC_CONFIG, value: /etc/tickrec/server.toml}
            - {name: TICKREC_CACHE, value: /var/cache/tickrec}
            - {name: TICKREC_LISTEN, value: "0.0.0.0:7410"}
            - {name: TICKREC_HTTP, value: "0.0.0.0:7411"}
            - name: TICKREC_ADVERTISE
              value: $(POD).recorder.$(NAMESPACE).svc.cluster.local:7410
            - {name: TICKREC_DATA, value: /var/lib/tickrec/data}
            - {name: TICKREC_BUDGET, value: 90GB} # Change the memory and the volume with it.
          ports:
            - {name: calls, containerPort: 7410}
            - {name: http, containerPort: 7411}
          # No liveness probe: a restart mends no full disk, and would begin a disk's check again.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: http, path: /health}
            # Cluster DNS may give the old address for 30 s, and the next must not stop till then.
            initialDelaySeconds: 40
            periodSeconds: 5
            timeoutSeconds: 5
          resources: # No CPU limit, which would hold up presses.
            requests: {cpu: "1", memory: 3Gi}
            limits: {memory: 3Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tickrec}
            - {name: settings, mountPath: /etc/tickrec, readOnly: true}
            - {name: cache, mountPath: /var/cache/tickrec}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: settings, secret: {secretName: tickrec-server, defaultMode: 288}} # 0440
        - {name: cache, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
