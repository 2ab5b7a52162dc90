# Discovers and scrapes every process. Set the planners' HTTP addresses, and put ca.pem, alerts.yml and a file with
# the admin token beside this one. Prometheus merges the planners' equal lists, so any one of them suffices.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: relaytree
    scrape_interval: 15s
    tls_config: {ca_file: ca.pem}
    http_sd_configs:
      - {url: "https://10.0.1.2:7100/v1/targets", tls_config: {ca_file: ca.pem}, authorization: {type: Bearer, credentials_file: admin-token}}
      - {url: "https://10.0.2.2:7100/v1/targets", tls_config: {ca_file: ca.pem}, authorization: {type: Bearer, credentials_file: admin-token}}
      - {url: "https://10.0.3.2:7100/v1/targets", tls_config: {ca_file: ca.pem}, authorization: {type: Bearer, credentials_file: admin-token}}
