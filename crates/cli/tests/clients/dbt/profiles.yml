baton:
  target: test
  outputs:
    test:
      type: postgres
      host: 127.0.0.1
      port: "{{ env_var('PGPORT') | as_number }}"
      user: admin
      password: none
      dbname: druid
      schema: druid
      threads: 2
