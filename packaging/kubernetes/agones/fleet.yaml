# Your game server calls the Agones SDK as it would without tickrec. Build its image from tickrec's.
apiVersion: agones.dev/v1
kind: Fleet
metadata:
  name: game
spec:
  replicas: 2
  template:
    spec:
      ports:
        - {name: default, portPolicy: Dynamic, containerPort: 27960, protocol: UDP}
      template:
        spec:
          enableServiceLinks: false
          nodeSelector: {kubernetes.io/os: linux, kubernetes.io/arch: amd64}
          # 30 s for the server to stop, and then the minute for which run-room may stay.
          terminationGracePeriodSeconds: 90
          initContainers:
            # The kubelet makes the node's folder for root alone, and fsGroup does not apply to it.
            - name: open-folder
              image: your-game
              command: [install, -d, -m, "770", -g, "65532", /var/lib/tickrec]
              resources:
                requests: {cpu: 50m, memory: 32Mi}
                limits: {memory: 32Mi}
              securityContext:
                runAsUser: 0
                runAsGroup: 65532
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
                seccompProfile: {type: RuntimeDefault}
              volumeMounts:
                - {name: rooms, mountPath: /var/lib/tickrec}
          containers:
            - name: game
              image: your-game
              command: [run-room]
              # For a server built with tickrec-cc: [tickrec, record, --, /game/server.so]
              args: [/game/server]
              env:
                - {name: TICKREC_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
                - {name: TICKREC_CONFIG, value: /etc/tickrec/room.toml}
                - {name: TICKREC_UNSENT, value: /var/lib/tickrec/unsent}
                - {name: TICKREC_CACHE, value: /var/lib/tickrec/cache}
              resources: # A CPU limit, if you must have one, is 1.5 times what the game needs.
                requests: {cpu: "1", memory: 2Gi}
                limits: {memory: 2Gi}
              securityContext:
                runAsNonRoot: true
                runAsUser: 65532
                runAsGroup: 65532
                allowPrivilegeEscalation: false
                capabilities: {drop: [ALL]}
                seccompProfile: {type: RuntimeDefault}
              volumeMounts:
                - {name: settings, mountPath: /etc/tickrec, readOnly: true}
                - {name: rooms, mountPath: /var/lib/tickrec}
          volumes:
            - {name: settings, secret: {secretName: tickrec-room}}
            # It outlives the pod, so the node's other rooms send what a killed one has left.
            - name: rooms
              hostPath: {path: /var/lib/tickrec-rooms, type: DirectoryOrCreate}
