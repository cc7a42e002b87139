-- The generated columns, with the types and the sort key that ClickBench gives them in ClickHouse.
CREATE TABLE hits (
  EventTime DateTime, EventDate Date, WatchID Int64, CounterID Int32, UserID Int64, ClientIP Int32, RegionID Int32,
  URL String, URLHash Int64, Title String, Referer String, RefererHash Int64, SearchPhrase String,
  SearchEngineID Int16, AdvEngineID Int16, TraficSourceID Int16, MobilePhone Int16, MobilePhoneModel String,
  ResolutionWidth Int16, WindowClientWidth Int16, WindowClientHeight Int16,
  IsRefresh Int16, IsLink Int16, IsDownload Int16, DontCountHits Int16
) ENGINE = MergeTree ORDER BY (CounterID, EventDate, UserID, EventTime, WatchID)
