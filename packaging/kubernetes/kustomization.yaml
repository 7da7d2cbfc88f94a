apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tickrec
resources:
  - recorders.yaml
  - gateways.yaml
  - workers.yaml
images:
  - name: tickrec
    newName: tickrec # Where you have pushed it.
    newTag: 0.4.0
