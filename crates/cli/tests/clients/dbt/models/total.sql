select sum(countries.visits) as visits from {{ ref('countries') }}
