# The smallest network on one machine, for evaluation: docker compose --file deploy/compose.yaml up --build
# One volume holds every key, so this network has one operator.
name: kiwara

x-node: &node
  image: kiwara
  pull_policy: never
  restart: on-failure
  volumes: [network:/var/lib/kiwara]
  depends_on:
    setup: {condition: service_completed_successfully}
  healthcheck:
    test: [CMD, kiwara, status, "127.0.0.1:9000"]

services:
  setup:
    image: kiwara
    build: {context: .., dockerfile: deploy/Dockerfile}
    entrypoint: create-network
    volumes: [network:/var/lib/kiwara]
  matcher0: {<<: *node, command: matcher --config matcher0/config.json}
  matcher1: {<<: *node, command: matcher --config matcher1/config.json}
  matcher2: {<<: *node, command: matcher --config matcher2/config.json}
  matcher3: {<<: *node, command: matcher --config matcher3/config.json}
  matcher4: {<<: *node, command: matcher --config matcher4/config.json}
  matcher5: {<<: *node, command: matcher --config matcher5/config.json}
  matcher6: {<<: *node, command: matcher --config matcher6/config.json}
  ledger0: {<<: *node, command: ledger --config ledger0/config.json}
  ledger1: {<<: *node, command: ledger --config ledger1/config.json}
  ledger2: {<<: *node, command: ledger --config ledger2/config.json}
  gateway0: {<<: *node, command: gateway --config gateway0/config.json, ports: ["127.0.0.1:7000:7000"]}
  prometheus:
    image: prom/prometheus:v3.5.0
    volumes: ["./prometheus.yaml:/etc/prometheus/prometheus.yml:ro", "./alerts.yaml:/etc/prometheus/alerts.yaml:ro"]
    ports: ["127.0.0.1:9090:9090"]

volumes:
  network:
