name: visits
profile: baton
flags:
  send_anonymous_usage_stats: false
