extends: [release-week.yaml]
topology:
  servers:
    postgres: {settings: [max_connections=500]}
    redisCount: 3
