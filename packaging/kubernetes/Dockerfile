# Run `./run package`, and then, in the same folder:
#   docker build -f packaging/kubernetes/Dockerfile -t tickrec:0.4.0 .
FROM debian:12-slim

RUN --mount=type=bind,source=dist,target=/dist \
    apt-get update \
 && apt-get install -y --no-install-recommends ca-certificates /dist/tickrec_*.deb \
 && rm -rf /var/lib/apt/lists/* \
 && useradd --uid 65532 --user-group --create-home tickrec
COPY --chmod=755 packaging/kubernetes/run-room /usr/local/bin/run-room

# By number, or Kubernetes cannot tell that it is not root.
USER 65532:65532
ENTRYPOINT ["tickrec"]
