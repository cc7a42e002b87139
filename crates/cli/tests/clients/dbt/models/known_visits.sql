select * from {{ source('site', 'visits') }} where country is not null -- Others cannot be counted.
