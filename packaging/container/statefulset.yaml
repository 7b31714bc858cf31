# The three nodes of the member "acme", for Kubernetes 1.28 or later. See docs/deployment.md.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: kupari
spec:
  serviceName: kupari-peers
  # This must equal the member's number of addresses in addresses.json.
  replicas: 3
  # A node is not ready until it reaches its siblings, so they must start together.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: kupari}
  template:
    metadata:
      labels: {app: kupari}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 7100, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: kupari}
      containers:
        - name: node
          image: kupari
          args: [node, run, --config, /etc/kupari/node.toml]
          env:
            - {name: KUPARI_CONFIG_MEMBER, value: "acme"}
            - {name: KUPARI_CONFIG_LEDGER_URL, value: "https://ledger.freight.example"}
            - name: KUPARI_CONFIG_REPLICA
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - {name: KUPARI_CONFIG_GENESIS_FILE, value: "/etc/kupari/genesis.json"}
            - {name: KUPARI_CONFIG_ADDRESS_BOOK_FILE, value: "/etc/kupari/addresses.json"}
            - {name: KUPARI_CONFIG_KEY_FILE, value: "/run/kupari/member.key"}
            - {name: KUPARI_CONFIG_DATA_DIRECTORY, value: "/var/lib/kupari/data"}
            - {name: KUPARI_CONFIG_PEER_LISTEN_ADDRESS, value: "0.0.0.0:7100"}
            - {name: KUPARI_CONFIG_API__LISTEN_ADDRESS, value: "0.0.0.0:7001"}
            - {name: KUPARI_CONFIG_API__MONITORING_LISTEN_ADDRESS, value: "0.0.0.0:9464"}
            - {name: KUPARI_CONFIG_API__TLS__CERTIFICATE_FILE, value: "/run/kupari/api.crt"}
            - {name: KUPARI_CONFIG_API__TLS__KEY_FILE, value: "/run/kupari/api.key"}
          ports:
            - {name: api, containerPort: 7001}
            - {name: peer, containerPort: 7100}
            - {name: monitoring, containerPort: 9464}
          startupProbe:
            httpGet: {path: /livez, port: monitoring}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /livez, port: monitoring}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: "/readyz?scope=node", port: monitoring}
            periodSeconds: 2
            timeoutSeconds: 3
          resources:
            requests: {cpu: "1", memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/kupari}
            - {name: keys, mountPath: /run/kupari}
            - {name: data, mountPath: /var/lib/kupari}
      volumes:
        - name: config
          configMap: {name: kupari}
        - name: keys
          secret: {secretName: kupari, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
# Gives each node the name kupari-N.kupari-peers, even before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: kupari-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: kupari}
  ports:
    - {name: peer, port: 7100}
    - {name: monitoring, port: 9464}
---
apiVersion: v1
kind: Service
metadata:
  name: kupari-api
spec:
  selector: {app: kupari}
  ports:
    - {name: api, port: 7001}
---
# For `kupari status` and the console while the member has no leader, when kupari-api has no endpoint.
apiVersion: v1
kind: Service
metadata:
  name: kupari-status
spec:
  publishNotReadyAddresses: true
  selector: {app: kupari}
  ports:
    - {name: api, port: 7001}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: kupari
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: kupari}
