rule_files: [../../deploy/prometheus/alerts.yml]

tests:
  - name: A change of leader raises nothing, and does not restart a worker's alarm
    interval: 1m
    input_series:
      - {series: 'ferry_leader{instance="a"}', values: 1x5 0x30}
      - {series: 'ferry_leader{instance="b"}', values: 0x5 1x30}
      - {series: 'ferry_worker_up{instance="a", worker="w"}', values: 0x5 stale}
      - {series: 'ferry_worker_up{instance="b", worker="w"}', values: _ _ _ _ _ _ 0x30}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 11m
        exp_samples:
          - labels: ALERTS{alertname="FerryWorkerDown", alertstate="firing", severity="warning", worker="w"}
            value: 1

  - name: With nothing to scrape there is no leader
    promql_expr_test:
      - expr: ALERTS
        eval_time: 2m
        exp_samples:
          - labels: ALERTS{alertname="FerryHasNoLeader", alertstate="firing", severity="critical"}
            value: 1

  - name: A farm with every trouble
    interval: 1m
    input_series:
      - {series: 'up{job="ferry"}', values: 1x60}
      - {series: 'ferry_leader', values: 1x60}
      - {series: 'ferry_leader_held_up', values: 1x60}
      - {series: 'ferry_etcd_member_up{member="e"}', values: 0x60}
      - {series: 'ferry_elections_won_total', values: 0+1x60}
      - {series: 'ferry_workers_refused', values: 1x60}
      - {series: 'ferry_scene_regions_lost{scene="s"}', values: 3x60}
      - {series: 'ferry_scene_copies{scene="s"}', values: 1x60}
      - {series: 'ferry_images_short_of_copies', values: 1x60}
      - {series: 'ferry_worker_up{worker="v"}', values: 0x60}
      - {series: 'ferry_worker_slow{worker="w"}', values: 1x60}
      - {series: 'ferry_worker_disk_free_bytes{worker="w"}', values: 1000x60}
      - {series: 'ferry_jobs{state="running"}', values: 1x60}
      - {series: 'ferry_worker_rays_total{worker="w"}', values: 5x60}
      - {series: 'ferry_requests_total{request="submit", status="REFUSED_FOR_NOW"}', values: 0+1x60}
      - {series: 'ferry_job_first_preview_seconds_bucket{le="60"}', values: 0+1x60}
      - {series: 'ferry_job_first_preview_seconds_bucket{le="120"}', values: 0+2x60}
      - {series: 'ferry_job_first_preview_seconds_bucket{le="+Inf"}', values: 0+2x60}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})  # All but FerryHasNoLeader.
        eval_time: 50m
        exp_samples: [{value: 14}]
