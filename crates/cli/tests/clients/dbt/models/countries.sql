{{ config(materialized='table') }}

with known as (select * from {{ ref('known_visits') }})
select country, count(*) as visits from known group by 1
