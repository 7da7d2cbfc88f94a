# Gives each gateway a name that outlasts its pod.
apiVersion: v1
kind: Service
metadata:
  name: gateway
spec:
  clusterIP: None
  publishNotReadyAddresses: true # A gateway is ready only once recorders have reached it.
  selector: {app.kubernetes.io/name: tickrec-gateway}
  ports:
    - {name: calls, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tickrec-gateway}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gateway
spec:
  serviceName: gateway
  replicas: 2
  podManagementPolicy: Parallel # None waits for another to start. Updates still go one at a time.
  selector:
    matchLabels: {app.kubernetes.io/name: tickrec-gateway}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tickrec-gateway}
    spec:
      affinity:
        podAntiAffinity: # One node must not take both.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tickrec-gateway}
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
        - name: gateway
          image: tickrec
          command: [tickrec, gateway]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: TICKREC_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: TICKREC_CONFIG, value: /etc/tickrec/server.toml}
            - {name: TICKREC_CACHE, value: /var/cache/tickrec}
            - {name: TICKREC_LISTEN, value: "0.0.0.0:7400"}
            - {name: TICKREC_HTTP, value: "0.0.0.0:7401"}
            - name: TICKREC_ADVERTISE
              value: $(POD).gateway.$(NAMESPACE).svc.cluster.local:7400
            - {name: TICKREC_DATA, value: /var/lib/tickrec/data}
          envFrom: # TICKREC_WEB_URL and TICKREC_SIGN_IN, if you have them.
            - configMapRef: {name: tickrec-web, optional: true}
          ports:
            - {name: calls, containerPort: 7400}
            - {name: http, containerPort: 7401}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: http, path: /health}
            # Cluster DNS may give the old address for 30 s, and the next must not stop till then.
            initialDelaySeconds: 40
            periodSeconds: 5
            timeoutSeconds: 5
          resources:
            requests: {cpu: 500m, memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tickrec}
            - {name: settings, mountPath: /etc/tickrec, readOnly: true}
            - {name: sign-in, mountPath: /etc/tickrec-sign-in, readOnly: true}
            - {name: cache, mountPath: /var/cache/tickrec}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: settings, secret: {secretName: tickrec-server, defaultMode: 288}} # 0440
        - name: sign-in # Only gateways may have it.
          secret: {secretName: tickrec-sign-in, defaultMode: 288, optional: true}
        - {name: cache, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
---
# The web page and the API, from a gateway that is ready. Never name this in the setting `gateways`.
apiVersion: v1
kind: Service
metadata:
  name: web
spec:
  selector: {app.kubernetes.io/name: tickrec-gateway}
  sessionAffinity: ClientIP # Each gateway has a certificate of its own.
  ports:
    - {name: https, port: 443, targetPort: http}
