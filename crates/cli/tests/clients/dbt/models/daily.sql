{{ config(materialized='materialized_view') }}

select date_trunc('day', __time) as __time, count(*) as visits from {{ ref('known_visits') }} group by 1
