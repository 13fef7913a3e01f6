# For one farm, scraped as the job "ferry". Its series move to another instance when the leader
# changes, so each rule drops that label. `ferry doctor farm` says more about any of them.
groups:
  - name: ferry
    rules:
      - alert: FerryHasNoLeader
        expr: absent(ferry_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads, so no job is accepted. Look at them, and at etcd.

      - alert: FerryLeaderIsHeldUp
        expr: max(ferry_leader_held_up) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The leader waits for workers, and accepts no job. `ferry doctor farm` says which.

      - alert: FerryHasNoStandby
        expr: sum(up{job="ferry"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Only one coordinator answers. Start the other.

      - alert: FerryEtcdMemberDown
        expr: max by (member) (ferry_etcd_member_up) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.member }} is down, and the farm can spare no other. Start it again."

      - alert: FerryLeaderKeepsChanging
        expr: sum(increase(ferry_elections_won_total[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: The leader keeps changing. Look for a slow disk under etcd.

      - alert: FerryVersionsDiffer
        expr: count(count by (kernel) (ferry_coordinator_info)) > 1 or max(ferry_workers_refused) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Some nodes run another version. Finish the upgrade.

      - alert: FerryStoreInTrouble
        expr: max(ferry_store_trouble) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some node cannot use the farm's store. `ferry doctor farm` says why.

      - alert: FerryRegionsLost
        expr: max by (scene) (ferry_scene_regions_lost) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Jobs on {{ $labels.scene }} wait. Bring its workers back, or push it again."

      - alert: FerrySceneShortOfCopies
        expr: max by (scene) (ferry_scene_regions_short_of_copies > 0 or ferry_scene_copies < 2)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Some of {{ $labels.scene }} has one copy. Add a worker, or make room."

      - alert: FerryImagesShortOfCopies
        expr: max(ferry_images_short_of_copies) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Some images have too few copies. Add a worker, or make room."

      - alert: FerryWorkerDown
        expr: max by (worker) (ferry_worker_up) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.worker }} is down."

      - alert: FerryWorkerSlow
        expr: max by (worker) (avg_over_time(ferry_worker_slow[30m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.worker }} is much slower than the others."

      - alert: FerryWorkerDiskFull
        expr: max by (worker) (ferry_worker_cannot_write == 1 or ferry_worker_disk_free_bytes < 2^30)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.worker }} is nearly full, or failing."

      - alert: FerryIsStuck
        expr: sum(ferry_jobs{state="running"}) > 0 and sum(rate(ferry_worker_rays_total[5m])) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Jobs are running, and no ray is cast. See `ferry status`.

      - alert: FerryRefusesJobs
        expr: sum(rate(ferry_requests_total{request="submit", status="REFUSED_FOR_NOW"}[10m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Submits have been refused for half an hour. The farm needs more workers.

      - alert: FerryPreviewsAreLate
        expr: histogram_quantile(0.95, sum by (le) (rate(ferry_job_first_preview_seconds_bucket[30m]))) > 60
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: One job in twenty waits over a minute for its first preview.
