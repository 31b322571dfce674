version: 1
deployment_file: deployment.yaml
region: europe
