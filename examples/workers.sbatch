#!/bin/sh
# Lends up to 100 allocations to a cluster: sbatch workers.sbatch worker.toml
# Each worker finds its cores and memory limit itself. `qpunet` must be on the job's PATH.
#SBATCH --job-name=qpunet-worker
#SBATCH --array=1-100
#SBATCH --cpus-per-task=8
#SBATCH --mem-per-cpu=2G
#SBATCH --time=8:00:00
#SBATCH --requeue
#SBATCH --output=qpunet-worker-%A-%a.log

exec qpunet worker "$1" --idle-timeout 10m
