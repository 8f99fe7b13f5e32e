# UNTESTED: no Kubernetes has run this. See docs/operating/kubernetes.md. It is for the namespace "cleave".
apiVersion: v1
kind: Service
metadata: {name: cleave}
spec:
  clusterIP: None
  # The pods must find each other before they are ready.
  publishNotReadyAddresses: true
  selector: {app: cleave}
  ports: [{name: kafka, port: 9092}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: cleave}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: cleave}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: cleave}
spec:
  serviceName: cleave
  replicas: 3
  # No pod becomes ready alone.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: cleave}}
  template:
    metadata: {labels: {app: cleave}}
    spec:
      terminationGracePeriodSeconds: 60
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: cleave}}}
      containers:
        - name: cleave
          image: YOUR-IMAGE
          command: [/opt/cleave/bin/cleave, server]
          env:
            - {name: CLEAVE_CONF_ROLES, value: "node,coordinator,store"}
            - {name: CLEAVE_CONF_DATA_DIR, value: /var/lib/cleave/data}
            - {name: CLEAVE_CONF_SECURITY_DIR, value: /etc/cleave/keys}
            - {name: CLEAVE_CONF_HOST, value: 0.0.0.0}
            - {name: CLEAVE_CONF_ADVERTISED_HOST, value: "${HOSTNAME}.cleave.cleave.svc"}
            - {name: CLEAVE_CONF_NODE_ID, value: "${ORDINAL}"}
            - {name: CLEAVE_CONF_STORE_ID, value: auto}
            - name: CLEAVE_CONF_STORE_MEMBERS
              value: cleave-0.cleave.cleave.svc:9620,cleave-1.cleave.cleave.svc:9620,cleave-2.cleave.cleave.svc:9620
            - name: CLEAVE_CONF_CLUSTER_PEERS
              value: cleave-0.cleave.cleave.svc:9630,cleave-1.cleave.cleave.svc:9630,cleave-2.cleave.cleave.svc:9630
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 9650, path: /livez}
            initialDelaySeconds: 30
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 9650, path: /rollz}
            periodSeconds: 2
          resources: {requests: {cpu: 4, memory: 8Gi}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/cleave}
            - {name: keys, mountPath: /etc/cleave/keys, readOnly: true}
      volumes:
        - {name: keys, secret: {secretName: cleave-keys}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
